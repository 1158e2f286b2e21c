snapshard_add_library(archive_s3 cryptography external::absl external::openssl)
