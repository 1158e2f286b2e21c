# The Debian package, for `make package`.
set(documentation_directory share/doc/snapshard)
install(TARGETS snapshard DESTINATION bin)
install(FILES deploy/debian/snapshard@.service deploy/debian/snapshard-agent.service
        DESTINATION /lib/systemd/system)
install(FILES deploy/cluster.toml deploy/60-snapshard.conf DESTINATION ${documentation_directory}/examples)
install(DIRECTORY examples/ DESTINATION ${documentation_directory}/examples)
install(DIRECTORY docs/ DESTINATION ${documentation_directory})
install(DIRECTORY deploy/monitoring DESTINATION share/snapshard)

# The notices of all libraries that the binary links or whose headers it includes.
set(license_directory ${documentation_directory}/licenses)
foreach(package libabsl-dev libboost1.81-dev libc6-dev libclang-common-19-dev libcli11-dev libfmt-dev
        libcurl4-openssl-dev libgmp-dev libjemalloc-dev liblz4-dev libpg-query-dev libpq-dev
        libcrypt-dev libprotobuf-c-dev libre2-dev
        libspdlog-dev libssl-dev libstdc++-12-dev libtomlplusplus-dev libxxhash-dev libzstd-dev
        linux-libc-dev postgresql-server-dev-15)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${license_directory}/${package})
endforeach()
install(FILES ${rocksdb_directory}/AUTHORS ${rocksdb_directory}/LICENSE.Apache
              ${rocksdb_directory}/LICENSE.leveldb DESTINATION ${license_directory}/rocksdb)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Snapshard developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "sharded SQL database with the PostgreSQL protocol")
set(CPACK_PACKAGE_DIRECTORY ${CMAKE_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libc6 (>= 2.36), libcrypt1, libgmp10 (>= 2:6.2), libssl3 (>= 3.0), tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, libcurl4 (>= 7.88)")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS postgresql-client)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "One program runs every node of a cluster, and operates it.")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst)
include(CPack)
