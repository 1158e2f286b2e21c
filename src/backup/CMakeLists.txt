snapshard_add_library(backup cluster pgclient external::re2 external::zstd)
