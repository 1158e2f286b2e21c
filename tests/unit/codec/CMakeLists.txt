snapshard_add_test(codec_test common)
