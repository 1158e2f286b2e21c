snapshard_add_library(rpc common external::openssl)
