# Embeds the status page's files in the binary, as raw string literals.
foreach(extension html css js)
  set(page_file ${source_root}/http/page/status.${extension})
  file(READ ${page_file} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_file})
endforeach()
configure_file(${source_root}/http/page/page_files.h.in ${generated_directory}/http/page_files.h @ONLY)
