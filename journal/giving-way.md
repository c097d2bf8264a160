# In a jam, a line gives way to fresh work
