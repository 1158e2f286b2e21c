snapshard_add_library(archive datanode manager external::absl external::re2 external::zstd)
