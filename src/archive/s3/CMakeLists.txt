snapshard_add_library(archive_s3 crypto external::absl external::curl)
