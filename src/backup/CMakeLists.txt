snapshard_add_library(backup cluster pgclient external::zstd)
