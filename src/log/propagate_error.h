#pragma once

#include "base/result.h"

// Returns from the calling function if the Result `expression` holds an error.
#define SITELOG_RETURN_IF_ERROR(expression)                           \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return tl::unexpected(checked_result.error());                  \
    }                                                                 \
  } while (false)
