snapshard_add_library(cryptography common external::openssl)
