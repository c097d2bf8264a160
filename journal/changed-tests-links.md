# Tests changed with the work on busy hosts' links

| test | change | why |
| --- | --- | --- |
| `links::acks::…the_socket_is_emptied_only_after_the_first_and_the_fourth_segment_without_an_answer` | Now `…only_after_the_fourth_segment…`. The fourth must still empty the socket, and the first no longer may | It asserted the read that drew needless acknowledgements |
| `links::acks::…the_end_of_a_connection_is_seen_behind_what_was_only_peeked_at` | Both segments before the end are peeked at, and not only the second | The same |
| `links::acks::…each_byte_is_handed_on_once…` | Two more sizes of segment | They lie at the new limit of a peek |

## A second reader's verdict
Nothing is weakened, and the list is complete. The tests state when the socket is emptied, which was the thing to change. Each byte must still be handed on once, and the end of a connection must still be seen. A new test bounds what stays in the socket.
