snapshard_add_library(net cryptography files runtime)
