snapshard_add_library(bench common)
