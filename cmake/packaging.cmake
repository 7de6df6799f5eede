# `cmake --install` and the Debian package (`make package`).
include(GNUInstallDirs)

install(TARGETS sitelog)
install(FILES README.md CHANGELOG.md CONTRIBUTING.md TYPE DOC)
install(DIRECTORY docs examples journal TYPE DOC PATTERN node_modules EXCLUDE PATTERN __pycache__ EXCLUDE)
# The manual links to these.
install(DIRECTORY tests/integration/stock_clients DESTINATION ${CMAKE_INSTALL_DOCDIR}/tests/integration
        FILES_MATCHING REGEX "[Ll]oad\\.[a-z]+$" PATTERN __pycache__ EXCLUDE)
foreach(suite blackbox fuzz)
  install(FILES tests/${suite}/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/tests/${suite})
endforeach()

# systemd finds `sitelog` in /usr/local/bin or /usr/bin, so the units do not depend on the prefix.
install(FILES packaging/sitelog-node@.service packaging/sitelog-monitor@.service packaging/sitelog-gateway.service
        DESTINATION lib/systemd/system)
install(FILES packaging/sitelog.sysusers DESTINATION lib/sysusers.d RENAME sitelog.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "sitelog maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated database log with a site-aware commit rule")
set(CPACK_PACKAGE_DESCRIPTION "sitelog confirms a payment only after standbys in the required sites hold it.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, etcd-client")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS redis-tools)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
include(CPack)
