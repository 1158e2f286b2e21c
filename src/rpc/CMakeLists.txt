snapshard_add_library(rpc common external::absl_time external::openssl)
