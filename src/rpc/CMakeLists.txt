snapshard_import_library(boost_context boost_context)
snapshard_add_library(rpc common external::boost_context external::openssl)
