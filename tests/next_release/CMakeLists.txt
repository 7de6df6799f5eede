# sitelog_next is the product's object files and next_release.cpp: a release with one more feature level, for the
# tests of rolling upgrades. The linker redirects each function in wrapped_symbols.h.
add_executable(sitelog_next next_release.cpp $<TARGET_OBJECTS:sitelog>)
target_link_libraries(sitelog_next PRIVATE $<TARGET_PROPERTY:sitelog,LINK_LIBRARIES>)
use_precompiled_headers(sitelog_next network)
add_dependencies(sitelog_next sitelog)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS wrapped_symbols.h)
file(STRINGS wrapped_symbols.h symbols REGEX "\"_Z")
list(TRANSFORM symbols REPLACE "^.*\"(_Z.*)\".*$" "LINKER:--wrap=\\1")
# --wrap does not redirect a call that link-time optimization has resolved. The object files also hold ordinary code.
target_link_options(sitelog_next PRIVATE ${symbols} -fno-lto)
