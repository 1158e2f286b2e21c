snapshard_add_library(archive datanode manager sql_catalog external::absl external::re2 external::zstd)
