snapshard_add_library(rpc common external::boost_context external::openssl)
