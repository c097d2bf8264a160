# Calls name terms

A failed host now makes one piece of news, and not one for each call that it leaves unanswered. Most other deaths are rationed.
