# Wake-ups
