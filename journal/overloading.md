# Overloaded routines

Routines are stored, locked and referenced by name. Rather than give them ids, which would change every stored binding, a second routine of one name gets a stored name with a suffix
(`src/sql/catalog/overloads.h`). Older data needs no conversion, and stored text keeps the routines that it was bound to.

- An overload needs the owner of the existing routines. Otherwise it could take the calls in that owner's `SECURITY DEFINER` routines.
- Stored text is printed without casts, so its dump could choose an overload that was added later. Such an overload is refused while the text exists,
  and `pg_depend` makes a dump restore the earlier ones before the text.
