# Tables

## Choosing the account
