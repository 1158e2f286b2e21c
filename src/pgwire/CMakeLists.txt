snapshard_add_library(pgwire common external::absl_time external::openssl)
