/* The bundled PostgreSQL headers were configured against a C library that still had this header. */
#include <locale.h>
