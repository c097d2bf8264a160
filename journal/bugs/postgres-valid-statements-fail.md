---
state: fixed
---
# Some sound statements failed through the proxy, and a text with a late syntax error committed its start

Found by an independent check.

## The cause
The tokenizer differs from PostgreSQL's, a setting's name in data was taken for the setting, and `json_arrayagg` was not known as an aggregate. Brackets around a token and a driver's large objects were not understood.

## The fix
The proxy has a lexer that follows PostgreSQL's, and knows or refuses the others by name. It has PostgreSQL parse a whole text first if that commits before its end.

## What it costs
One round trip for such a text.

## Tests
`a_text_is_read_as_postgres_reads_it`.
