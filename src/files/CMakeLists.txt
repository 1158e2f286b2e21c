snapshard_add_library(files common)
