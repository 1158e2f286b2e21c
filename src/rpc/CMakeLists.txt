snapshard_add_library(rpc common external::absl external::openssl)
