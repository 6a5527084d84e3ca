# Where the time goes, at 20 billion events

## The question

One machine cannot say this: on 48 separate hosts with 20 billion events, is the close short of processor, held up by its slowest hosts, or waiting?
Each answer calls for different work. The test is the smallest that holds the data: 48 VMs of 2 cores, and one more for the clients.
